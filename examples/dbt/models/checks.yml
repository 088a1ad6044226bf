version: 2
models:
  - name: posted
    columns:
      - name: id
        data_tests: [unique, not_null]
