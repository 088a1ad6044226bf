from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from decimal import Decimal
from uuid import uuid4

from django.contrib.auth.models import User
from django.db import IntegrityError, OperationalError, connection, transaction
from django.db.models import Avg, Count, Exists, OuterRef, Q, Sum, Window
from django.db.models.functions import Rank, TruncDate
from django.test import TestCase, TransactionTestCase

from .models import Account, Transfer


def open_accounts(*names):
    users = User.objects.bulk_create(User(username=name) for name in names)
    return Account.objects.bulk_create(Account(owner=user, balance=100) for user in users)


def balances():
    return list(Account.objects.order_by("pk").values_list("balance", flat=True))


class OneTeller(TestCase):
    def setUp(self):
        self.ada, self.bo, self.cy = open_accounts("ada", "bo", "cy")

    def test_a_payment_that_is_repeated_is_made_once(self):
        for key in [uuid4()] * 2:
            self.ada.pay(self.bo, Decimal("0.5"), key)
        self.assertEqual(balances(), [99.5, 100.5, 100])

    def test_an_overdraft_leaves_no_trace(self):
        with self.assertRaisesMessage(IntegrityError, "no_overdraft"):
            self.ada.pay(self.bo, 101, uuid4())
        self.assertFalse(Transfer.objects.exists())

    def test_a_missing_owner_is_noticed_when_constraints_are_checked(self):
        with self.assertRaises(IntegrityError), transaction.atomic():
            Account.objects.create(owner_id=-1, balance=0)
            connection.check_constraints()

    def test_many_rows_are_written_at_once(self):
        self.ada.balance, self.bo.balance = 1, 2
        Account.objects.bulk_update([self.ada, self.bo], ["balance"])
        again = [Account(owner=self.cy.owner, currency=name, balance=3) for name in ["EUR", "USD"]]
        Account.objects.bulk_create(
            again, update_conflicts=True, unique_fields=["owner", "currency"], update_fields=["balance"]
        )
        self.assertEqual(balances(), [1, 2, 3, 3])

    def test_profiles_are_searched(self):
        self.bo.profile = {"tier": 2, "home": {"city": "Porto"}, "cards": ["debit"]}
        self.bo.save()
        for wanted in [
            Q(profile__tier__gt=1),
            Q(profile__home__city__istartswith="por"),
            Q(profile__contains={"cards": ["debit"]}),
            Q(profile__has_key="home"),
        ]:
            self.assertEqual(Account.objects.get(wanted), self.bo)

    def test_reports_add_up(self):
        for payer, amount in [(self.ada, 10), (self.ada, 20), (self.bo, 60)]:
            payer.pay(self.cy, amount, uuid4())
        self.assertEqual(Transfer.objects.aggregate(mean=Avg("amount")), {"mean": 30})

        league = Account.objects.annotate(spent=Sum("paid__amount", default=0))
        league = league.annotate(rank=Window(Rank(), order_by="-spent")).order_by("pk")
        self.assertEqual(list(league.values_list("spent", "rank")), [(30, 2), (60, 1), (0, 3)])

        savers = Account.objects.exclude(Exists(Transfer.objects.filter(payer=OuterRef("pk"))))
        self.assertEqual(list(savers.iterator()), [self.cy])

        Transfer.objects.update(made_at=datetime(2024, 6, 30, 23, 30, tzinfo=UTC))
        days = Transfer.objects.values_list(TruncDate("made_at")).annotate(Count("id"))
        self.assertEqual(list(days), [(date(2024, 7, 1), 3)])

    def test_the_admin_site_lists_and_searches(self):
        self.ada.pay(self.bo, 1, uuid4())
        self.client.force_login(User.objects.create_superuser("root"))
        self.assertContains(self.client.get("/admin/bank/account/?q=AD"), "1 result")
        self.assertContains(self.client.get("/admin/bank/transfer/"), "1 transfer")


def elsewhere(work, *arguments):
    """Calls `work` as `map` does, in threads that have connections of their own."""

    def visit(*arguments):
        try:
            return work(*arguments)
        finally:
            connection.close()

    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(visit, *arguments))


class ManyTellers(TransactionTestCase):
    def setUp(self):
        self.ada, self.bo = open_accounts("ada", "bo")

    def test_payments_in_both_directions_need_no_retry(self):
        payments = [(self.ada, self.bo, 2), (self.bo, self.ada, 1)] * 20
        elsewhere(Account.pay, *zip(*payments), [uuid4() for _ in payments])
        self.assertEqual(balances(), [80, 120])

    def test_a_locked_account_is_skipped_or_refused(self):
        @transaction.atomic
        def lock(options):
            return list(Account.objects.select_for_update(**options))

        with transaction.atomic():
            Account.objects.select_for_update().get(pk=self.ada.pk)
            self.assertEqual(elsewhere(lock, [{"skip_locked": True}]), [[self.bo]])
            with self.assertRaises(OperationalError):
                elsewhere(lock, [{"nowait": True}])

    def test_a_long_result_is_read_through_a_cursor(self):
        self.assertCountEqual(Account.objects.iterator(chunk_size=1), [self.ada, self.bo])
