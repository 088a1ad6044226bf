"""A day at the bank, through the ORM. Run `alembic upgrade head` first."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

from sqlalchemy import delete, func, select
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import joinedload, selectinload, sessionmaker

from models import Account, Customer, Transfer, engine

Session = sessionmaker(engine)


def enrol():
    with Session.begin() as session:
        for name in ["Cy", "Di"]:
            customer = Customer(email=f"{name.lower()}@example.com", full_name=name, tags=["new"])
            session.add(Account(owner=customer, balance=50))
        known = insert(Customer).values(email="ada@example.com", full_name="", profile={"tier": 2})
        merged = {"profile": Customer.profile + known.excluded.profile}
        session.execute(known.on_conflict_do_update(index_elements=["email"], set_=merged))
        try:
            with session.begin_nested():
                session.add(Account(owner_id=1, balance=0))
        except IntegrityError as error:
            print("refused by", error.orig.diag.constraint_name)


def pay(payer, payee, amount):
    with Session.begin() as session:
        both = select(Account).where(Account.id.in_([payer, payee])).order_by(Account.id)
        accounts = {account.id: account for account in session.scalars(both.with_for_update())}
        accounts[payer].balance -= amount
        accounts[payee].balance += amount
        session.add(Transfer(payer_id=payer, payee_id=payee, amount=amount))


def report():
    spent = select(Transfer.payer_id, func.sum(Transfer.amount).label("total"))
    spent = spent.group_by(Transfer.payer_id).cte()
    league = select(Customer.full_name, Account.balance, func.rank().over(order_by=spent.c.total))
    league = league.join(Customer.accounts).outerjoin(spent, spent.c.payer_id == Account.id)
    valued = select(Customer).where(Customer.profile["tier"].as_integer() > 1)
    new = select(Account).where(Account.owner.has(Customer.tags.contains(["new"])))
    with Session() as session:
        print(*session.execute(league.order_by(Customer.full_name)), sep="\n")
        for customer in session.scalars(valued.options(selectinload(Customer.accounts))):
            print(customer.email, [account.state for account in customer.accounts])
        for account in session.scalars(new.options(joinedload(Account.owner)).order_by(Account.id)):
            print(account.owner.full_name, account.owner.tags)
        amounts = select(Transfer.amount).execution_options(yield_per=16)
        print("moved", sum(session.scalars(amounts)))


def dismiss(name):
    with Session.begin() as session:
        session.execute(delete(Customer).where(Customer.full_name == name))
        print("accounts left", session.scalar(select(func.count(Account.id))))


enrol()
with ThreadPoolExecutor(4) as tellers:
    payments = [(1, 2, Decimal("0.25")), (2, 3, Decimal("0.5")), (3, 1, Decimal(1))] * 20
    list(tellers.map(pay, *zip(*payments)))
report()
dismiss("Di")
