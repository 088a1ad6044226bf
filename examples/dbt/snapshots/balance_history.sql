{% snapshot balance_history %}
{{ config(target_schema='books', unique_key='account', strategy='check', check_cols='all') }}
SELECT * FROM {{ ref('balances') }}
{% endsnapshot %}
