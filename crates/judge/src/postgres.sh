# Starts a PostgreSQL server, prints the folder of its socket, and removes both when standard input is closed.
for bin in /usr/lib/postgresql/*/bin; do PATH=$bin:$PATH; done
folder=$(mktemp -d /tmp/trefoil-judge.XXXXXX) || exit
settings="-k $folder -c listen_addresses= -c fsync=off -c wal_level=minimal -c max_wal_senders=0 -c max_wal_size=64MB
  -c max_connections=300 -c shared_buffers=64MB -c jit=off -c max_parallel_workers=0 -c timezone=UTC"

if initdb -D "$folder/data" -U judge --auth=trust --locale=C --encoding=UTF8 --no-sync >"$folder/log" 2>&1 &&
  pg_ctl start -D "$folder/data" --wait -l "$folder/log" -o "$(echo $settings)" >/dev/null 2>&1; then
  echo "$folder"
  exec >/dev/null 2>&1
  read -r _
  pg_ctl stop -D "$folder/data" --mode=immediate
else
  cat "$folder/log" >&2
fi
rm -rf "$folder"
