"""Prints the schema as SQLAlchemy finds it in the database."""

import sqlalchemy as sa
from sqlalchemy.schema import CreateIndex, CreateTable

from models import engine

found = sa.MetaData()
found.reflect(engine)
for table in found.sorted_tables:
    print(CreateTable(table).compile(engine))
    for index in sorted(table.indexes, key=lambda index: index.name):
        print(CreateIndex(index).compile(engine))
    print({column.name: column.comment for column in table.columns if column.comment})
print(sa.inspect(engine).get_enums())
