"""Open the bank, with two customers and their balances in cents."""

import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade():
    customers = op.create_table(
        "customers",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("email", sa.String(80), nullable=False, unique=True),
        sa.Column("name", sa.Text),
    )
    op.create_table(
        "accounts",
        sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
        sa.Column("owner_id", sa.Integer, nullable=False),
        sa.Column("balance", sa.Integer, nullable=False),
        sa.ForeignKeyConstraint(["owner_id"], ["customers.id"], ondelete="CASCADE"),
    )
    founders = [{"email": "ada@example.com", "name": "Ada"}, {"email": "bo@example.com", "name": None}]
    op.bulk_insert(customers, founders)
    op.execute("INSERT INTO accounts (owner_id, balance) SELECT id, 10050 FROM customers ORDER BY id")


def downgrade():
    op.drop_table("accounts")
    op.drop_table("customers")
