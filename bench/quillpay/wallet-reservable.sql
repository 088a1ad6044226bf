-- Ledgerline only. It stays in force until the next load, so run this script last.
ALTER TABLE turnover ALTER COLUMN total SET (reservable = true);
