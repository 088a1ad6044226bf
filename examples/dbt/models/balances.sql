{{ config(materialized='table') }}
SELECT account, sum(amount) AS balance FROM {{ ref('entries') }} GROUP BY account
