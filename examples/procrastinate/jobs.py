"""Procrastinate installs its schema, and a worker that never polls is woken to run each job once."""

import asyncio

import procrastinate

JOBS = 20
app = procrastinate.App(connector=procrastinate.PsycopgConnector())
done: list[int] = []


@app.task(name="pay")
async def pay(number: int) -> None:
    done.append(number)


async def main() -> None:
    async with app.open_async():
        await app.schema_manager.apply_schema_async()
        worker = asyncio.create_task(app.run_worker_async(concurrency=4, fetch_job_polling_interval=600, install_signal_handlers=False))
        await asyncio.sleep(2)
        for number in range(JOBS):
            await pay.defer_async(number=number)
        async with asyncio.timeout(30):
            while len(list(await app.job_manager.list_jobs_async(status="succeeded"))) < JOBS:
                await asyncio.sleep(0.1)
        worker.cancel()
        await asyncio.gather(worker, return_exceptions=True)
    assert sorted(done) == list(range(JOBS)), done


asyncio.run(main())
