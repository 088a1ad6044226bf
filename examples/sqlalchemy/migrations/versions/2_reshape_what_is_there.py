"""Reshape tables that already hold rows."""

import sqlalchemy as sa
from alembic import op
from sqlalchemy.dialects.postgresql import ARRAY, JSONB

revision, down_revision = "2", "1"


def upgrade():
    op.execute("UPDATE customers SET name = initcap(split_part(email, '@', 1)) WHERE name IS NULL")
    op.alter_column("customers", "name", new_column_name="full_name", nullable=False)
    op.alter_column("customers", "email", type_=sa.String(200))
    op.add_column("customers", sa.Column("profile", JSONB, nullable=False, server_default="{}"))
    op.add_column("customers", sa.Column("tags", ARRAY(sa.Text)))
    op.alter_column("accounts", "balance", type_=sa.Numeric(18, 2), postgresql_using="balance / 100.0")
    op.alter_column("accounts", "balance", comment="Never negative")
    op.create_check_constraint("no_overdraft", "accounts", "balance >= 0")


def downgrade():
    op.drop_constraint("no_overdraft", "accounts")
    op.alter_column("accounts", "balance", comment=None)
    op.alter_column("accounts", "balance", type_=sa.Integer, postgresql_using="balance * 100")
    op.drop_column("customers", "tags")
    op.drop_column("customers", "profile")
    op.alter_column("customers", "email", type_=sa.String(80))
    op.alter_column("customers", "full_name", new_column_name="name", nullable=True)
