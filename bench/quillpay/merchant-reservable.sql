-- Ledgerline only. It stays in force until the next load, so run this script last.
ALTER TABLE accounts ALTER COLUMN balance SET (reservable = true);
