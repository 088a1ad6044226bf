SELECT * FROM {{ ref('entries') }} WHERE amount > 0
