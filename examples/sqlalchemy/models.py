"""A small bank, as the last revision in `migrations` leaves it."""

import enum
from datetime import datetime
from decimal import Decimal
from uuid import UUID

import sqlalchemy as sa
from sqlalchemy.dialects.postgresql import ARRAY, JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

# The address comes from PGHOST, PGPORT, PGUSER and PGDATABASE.
engine = sa.create_engine("postgresql+psycopg://", isolation_level="READ COMMITTED")


class Base(DeclarativeBase):
    type_annotation_map = {Decimal: sa.Numeric(18, 2), datetime: sa.DateTime(timezone=True)}


class State(enum.Enum):
    open = enum.auto()
    frozen = enum.auto()


class Customer(Base):
    __tablename__ = "customers"

    id: Mapped[int] = mapped_column(primary_key=True)
    email: Mapped[str] = mapped_column(sa.String(200), unique=True)
    full_name: Mapped[str] = mapped_column(sa.Text)
    profile: Mapped[dict] = mapped_column(JSONB, server_default="{}")
    tags: Mapped[list[str] | None] = mapped_column(ARRAY(sa.Text))
    accounts: Mapped[list["Account"]] = relationship(back_populates="owner", passive_deletes="all")


class Account(Base):
    __tablename__ = "accounts"
    __table_args__ = (
        sa.CheckConstraint("balance >= 0", name="no_overdraft"),
        sa.Index("one_open_account", "owner_id", unique=True, postgresql_where="state = 'open'"),
    )

    id: Mapped[int] = mapped_column(sa.BigInteger, sa.Identity(), primary_key=True)
    owner_id: Mapped[int] = mapped_column(sa.ForeignKey("customers.id", ondelete="CASCADE"))
    balance: Mapped[Decimal] = mapped_column(comment="Never negative")
    state: Mapped[State] = mapped_column(server_default="open")
    owner: Mapped[Customer] = relationship(back_populates="accounts")


class Transfer(Base):
    __tablename__ = "transfers"
    __table_args__ = (sa.Index("statement", "payer_id", "made_at"),)

    id: Mapped[UUID] = mapped_column(primary_key=True, server_default=sa.func.gen_random_uuid())
    payer_id: Mapped[int] = mapped_column(sa.ForeignKey("accounts.id"))
    payee_id: Mapped[int] = mapped_column(sa.ForeignKey("accounts.id"))
    amount: Mapped[Decimal]
    made_at: Mapped[datetime] = mapped_column(server_default=sa.func.now())
