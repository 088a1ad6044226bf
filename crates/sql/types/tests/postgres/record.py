#!/usr/bin/env python3
"""Asks PostgreSQL 15 random questions, and prints them with its answers.

    record.py COUNT [SEED] > answers.tsv

It runs psql, so the PG* variables say which server. The database must have the locale C.UTF-8.
A line holds a kind of question, a name, the arguments as `type:text`, and last the answer.
"""

import random
import re
import subprocess
import sys

BITS = {"smallint": 16, "integer": 32, "bigint": 64}
INTEGERS = list(BITS)
NUMBERS = INTEGERS + ["numeric"] * 3
TYPES = INTEGERS + ["numeric", "text", "boolean"]

KNOWN_DIFFERENCES = "|".join(
    [
        "double precision|json|delete from scalar",  # Types that these questions leave to tests/sql.
        r"^length\tunknown.*\t.*\t",  # The overload for bytea, likewise.
        r"^right\t.*:-2147483648\t",  # PostgreSQL overflows, and keeps what it should drop.
        r"^smallint\ttext:[ +]*32768x",  # Wrong in two ways, and we name the other.
    ]
)

ASK = """
create function pg_temp.ask(query text) returns text language plpgsql as $$
declare answer text; detail text;
begin
  execute format($q$select pg_typeof(a) || case when a is null then '' else ':' || concat(a) end
                    from (%s) t(a)$q$, query) into answer;
  return answer;
exception when others then
  get stacked diagnostics detail = pg_exception_detail;
  return rtrim(concat_ws(' ', sqlstate, sqlerrm, detail));
end $$;
"""


def pick(*choices):
    return random.choice(choices)


def word(alphabet, longest):
    return "".join(random.choices(alphabet, k=random.randint(0, longest)))


def integer(bits):
    edge = 2 ** (bits - 1)
    any_size = random.randrange(-edge, edge) >> random.randrange(bits)
    return pick(any_size, any_size, random.randint(-4, 8), pick(-edge, edge - 1, -1, 0))


def numeric():
    def digits():
        return word(pick("0123456789", "0123456789", "09", "05"), pick(1, 3, 6, 12, 42))

    near_128_bits = str(2**127 + random.randint(-2, 1))
    plain = (digits() or "0") + pick("", "." + digits(), "." + digits())
    scientific = f"{plain}e{random.randint(-25, 25)}"
    return pick("", "-") + pick(*[plain] * 8, scientific, scientific, near_128_bits)


def value(*types):
    """A type and a text, which is None for a null."""
    type = pick(*types)
    if random.random() < 0.04:
        return type, None
    if type in BITS:
        return type, str(integer(BITS[type]))
    if type == "numeric":
        return type, numeric()
    return type, pick("t", "f") if type == "boolean" else word(pick("ab", "abAB é€ "), 7)


def small():
    return "integer", str(random.randint(-6, 9))


def text():
    return value("text")


def anything():
    return pick(value(*TYPES), value(*TYPES), value(*TYPES), ("unknown", pick("1", "t", None)))


def sloppy_literal():
    words = ["true", "FALSE", "y", "no", "on", "of", "o", "32768", "-2147483649", "9" * 20]
    body = pick(word("0123456789+-.e x", 6), pick(*words), numeric())
    return "text", pick("", "", " ", "+") + body + pick("", "", " ", "x")


def number_question():
    operators = "+ - * / / / % = <> < <= > >=".split()
    return pick(
        *[("operator", pick(*operators), value(*NUMBERS), value(*NUMBERS))] * 4,
        ("operator", pick("&", "|", "#"), value(*INTEGERS), value(*INTEGERS)),
        ("operator", pick("<<", ">>"), value(*INTEGERS), value("integer")),
        ("operator", pick("-", "+", "@", "~"), value(*NUMBERS)),
        ("function", pick("mod", "div"), value(*NUMBERS), value(*NUMBERS)),
        ("function", pick("round", "trunc"), value(*NUMBERS), small()),
        ("function", pick(*"abs sign ceil floor round trunc scale".split()), value("numeric")),
        ("fit", f"{random.randint(1, 20)},{random.randint(-3, 8)}", value("numeric")),
    )


def text_question():
    pattern = "text", word(pick("ab%_", "aB%%_é\\#"), 5) + pick("", "%", "a")
    if pattern[1].endswith("\\"):
        pattern = "text", pattern[1] + "%"
    count = pick(small(), small(), value("integer"))
    unary = "length octet_length lower upper reverse btrim ltrim rtrim".split()
    return pick(
        *[("operator", pick("~~", "!~~", "~~*", "!~~*"), text(), pattern)] * 3,
        ("operator", pick("||", "<", "="), text(), pick(text(), anything())),
        ("function", "like_escape", pattern, ("text", pick("", "#", "\\", "é", "ab"))),
        ("function", pick(*unary), text()),
        ("function", pick(*"btrim ltrim rtrim strpos starts_with".split()), text(), text()),
        ("function", pick("left", "right", "substr"), text(), count),
        ("function", "substr", text(), count, pick(small(), value("integer"))),
        ("function", "repeat", text(), small()),
        ("function", "replace", text(), ("text", word("ab", 2)), text()),
        ("function", "concat", anything(), anything(), anything()),
    )


def type_question():
    functions = "abs mod div round length left substr concat".split()
    operators = "+ - / % & << = < || ~~".split()
    return pick(
        ("cast", pick(*TYPES), value(*TYPES)),
        ("cast", pick(*TYPES), sloppy_literal()),
        ("binary", "send", value(*TYPES, "numeric", "numeric")),
        ("operator", pick(*operators), anything(), anything()),
        ("function", pick(*functions), *[anything() for _ in range(random.randint(1, 2))]),
    )


def list_question():
    type = pick(*TYPES)
    values = [pick(value(type), value(type), (type, None)) for _ in range(3)]
    values.append(pick(*values))
    truths = [("boolean", pick("t", "f", None)) for _ in range(3)]
    aggregates = "count sum avg min max bool_and bool_or".split()
    return pick(
        ("form", pick("coalesce", "greatest", "least"), *values[:2], value(*NUMBERS, type)),
        ("form", pick("nullif", "distinct"), *values[2:]),
        ("form", "in", *reversed(values[1:])),
        ("form", pick("and", "or"), *truths),
        *[(pick("aggregate", "aggregate", "distinct"), pick(*aggregates), *values)] * 3,
    )


def quote(text):
    return "null" if text is None else "'" + text.replace("'", "''") + "'"


def query(kind, name, *arguments):
    sql = [f"({quote(text)}::{type})" if type != "unknown" else quote(text) for type, text in arguments]
    if kind in ("aggregate", "distinct"):
        modifier = "distinct " if kind == "distinct" else ""
        return f"select {name}({modifier}v) from unnest(array[{', '.join(sql)}]) v"
    if kind == "binary":
        send = {"smallint": "int2", "integer": "int4", "bigint": "int8", "numeric": "numeric_", "boolean": "bool"}
        return f"select encode({send.get(arguments[0][0], 'text')}send({sql[0]}), 'hex')"
    if kind in ("cast", "fit"):
        return f"select {sql[0]}::" + (name if kind == "cast" else f"numeric({name})")
    if name == "in":
        return f"select {sql[0]} in ({', '.join(sql[1:])})"
    if kind == "operator" or name in ("and", "or", "distinct"):
        infix = "is distinct from" if name == "distinct" else name
        return "select " + f" {infix} ".join(sql if len(sql) > 1 else ["", *sql])
    return f"select {name}({', '.join(sql)})"


def main():
    random.seed(sys.argv[2] if len(sys.argv) > 2 else 0)
    topics = [number_question, number_question, text_question, type_question, list_question]
    questions = sorted((pick(*topics)() for _ in range(int(sys.argv[1]))), key=lambda it: it[:2])
    script = ASK + "".join(f"select pg_temp.ask({quote(query(*it))});\n" for it in questions)
    psql = ["psql", "-XqAt", "-v", "ON_ERROR_STOP=1"]
    answers = subprocess.run(psql, input=script, text=True, stdout=subprocess.PIPE, check=True).stdout
    for (kind, name, *arguments), answer in zip(questions, answers.splitlines(), strict=True):
        fields = [type if text is None else f"{type}:{text}" for type, text in arguments]
        if not re.search(KNOWN_DIFFERENCES, "\t".join([name, *fields, answer])):
            print(kind, name, *fields, answer, sep="\t")


main()
