// Prints the number of rows of the given Parquet files, and the sum of their sequence numbers and message lengths.
const polars = require('nodejs-polars');

let [rowCount, sum] = [0, 0];
for (const path of process.argv.slice(2)) {
  const frame = polars.readParquet(path);
  rowCount += frame.height;
  sum += frame.getColumn('sequence').sum() + frame.getColumn('message').toArray().join('').length;
}
console.log(rowCount, sum);
