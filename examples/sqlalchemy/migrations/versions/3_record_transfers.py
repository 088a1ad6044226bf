"""Record transfers, and let an account be frozen."""

import sqlalchemy as sa
from alembic import op

revision, down_revision = "3", "2"
state = sa.Enum("open", "frozen", name="state")


def upgrade():
    op.create_table(
        "transfers",
        sa.Column("id", sa.Uuid, primary_key=True, server_default=sa.func.gen_random_uuid()),
        sa.Column("payer_id", sa.BigInteger, sa.ForeignKey("accounts.id"), nullable=False),
        sa.Column("payee_id", sa.BigInteger, sa.ForeignKey("accounts.id"), nullable=False),
        sa.Column("amount", sa.Numeric(18, 2), nullable=False),
        sa.Column("made_at", sa.DateTime(timezone=True), nullable=False, server_default=sa.func.now()),
        sa.Index("statement", "payer_id", "made_at"),
    )
    state.create(op.get_bind())
    op.add_column("accounts", sa.Column("state", state, nullable=False, server_default="open"))
    with op.get_context().autocommit_block():
        op.create_index(
            "one_open_account",
            "accounts",
            ["owner_id"],
            unique=True,
            postgresql_where="state = 'open'",
            postgresql_concurrently=True,
        )


def downgrade():
    op.drop_index("one_open_account")
    op.drop_column("accounts", "state")
    state.drop(op.get_bind())
    op.drop_table("transfers")
