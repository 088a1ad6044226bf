"""A job's cost grows no faster than the job. journal/bugs/ex-appending-in-a-loop.md."""

from pathlib import Path

from rig import case, expect


@case("promise", control=False, coordinators=1)
def appending_what_a_routine_gives_costs_no_more_as_the_array_grows(db):
    """Only a pure element is appended in place. This goes by the coordinator's processor time."""

    def ticks():
        fields = Path(f"/proc/{db.pids['coordinator-1']}/stat").read_text().rsplit(")", 1)[1].split()
        return int(fields[11]) + int(fields[12])

    def ticks_to_append(length):
        before, steps = ticks(), "FOR i IN 1..1000 LOOP a := a || same(i); END LOOP"
        session(f"DO $$ DECLARE a int[] := array_fill(0, ARRAY[{length}]); BEGIN {steps}; END $$")
        return ticks() - before

    session = db.session()
    session("CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'")
    short, long = ticks_to_append(1), ticks_to_append(50000)
    expect(long < 3 * short + 10, f"appending to a long array took {long} ticks, and to a short one {short}")
