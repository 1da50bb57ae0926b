"""Cancels a query at the first notice of its progress. The network has no worker to finish it."""

import threading

import psycopg

with psycopg.connect(autocommit=True) as connection:
    notices = []

    def cancel(notice):
        notices.append(notice.message_primary)
        threading.Thread(target=connection.cancel).start()

    connection.add_notice_handler(cancel)
    try:
        connection.execute("SELECT COUNT(*) FROM visits")
        raise AssertionError("it was answered")
    except psycopg.errors.QueryCanceled:
        assert "tasks are done" in notices[0], notices
    assert connection.execute("SHOW timezone").fetchone() == ("UTC",)
