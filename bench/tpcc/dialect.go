package main

// This version of go-tpc writes MySQL's SQL. These are the only changes made to it.

import (
	"context"
	"database/sql/driver"
	"fmt"
	"regexp"
	"strings"
)

var (
	inlineIndex = regexp.MustCompile(`,\s*INDEX (\w+) (\([^)]*\))`)
	tableName   = regexp.MustCompile(`CREATE TABLE IF NOT EXISTS (\w+)`)
	placeholder = regexp.MustCompile(`\?`)
	words       = strings.NewReplacer("DATETIME", "timestamp", " STRAIGHT_JOIN ", ", ")
	// go-tpc passes on only the text of an error.
	conflict = regexp.MustCompile(`could not serialize|deadlock`)
)

func translate(query string) string {
	if table := tableName.FindStringSubmatch(query); table != nil {
		indexes := inlineIndex.FindAllStringSubmatch(query, -1)
		query = inlineIndex.ReplaceAllString(query, "")
		for _, index := range indexes {
			query += fmt.Sprintf("; CREATE INDEX %s ON %s %s", index[1], table[1], index[2])
		}
	}
	return words.Replace(query)
}

func numberPlaceholders(query string) string {
	count := 0
	return placeholder.ReplaceAllStringFunc(query, func(string) string {
		count++
		return fmt.Sprintf("$%d", count)
	})
}

func isConflict(err error) bool {
	return err != nil && conflict.MatchString(err.Error())
}

type translatingConnector struct{ driver.Connector }

type connection interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ExecerContext
}

type translatingConnection struct{ connection }

func (c translatingConnector) Connect(ctx context.Context) (driver.Conn, error) {
	inner, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return translatingConnection{inner.(connection)}, nil
}

func (c translatingConnection) Prepare(query string) (driver.Stmt, error) {
	return c.connection.Prepare(numberPlaceholders(translate(query)))
}

func (c translatingConnection) ExecContext(ctx context.Context, query string, arguments []driver.NamedValue) (driver.Result, error) {
	if len(arguments) > 0 {
		return nil, driver.ErrSkip
	}
	return c.connection.ExecContext(ctx, translate(query), nil)
}
