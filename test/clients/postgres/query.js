// Usage: node query.js URL. Prints the rows of a query with parameters as JSON.
const { Client } = require("pg");

async function main() {
  const client = new Client({ connectionString: process.argv[2] });
  await client.connect();
  const { rows } = await client.query("SELECT n, ratio, failed, tags, _time FROM logs WHERE status = $1 AND _time > $2 ORDER BY n LIMIT $3", [
    503,
    new Date("2027-01-08T04:00:30Z"),
    1,
  ]);
  console.log(JSON.stringify(rows));
  await client.end();
}

main();
