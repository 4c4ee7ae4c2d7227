"""From the fifth execution of a statement with a java.sql.Timestamp, ResultSet.getObject fails.

Requires a JDK and Debian's libpostgresql-jdbc-java, or JDBC_JAR. CONTROL=1 passes an OffsetDateTime.
"""
import json
import os
import subprocess
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS = [{"id": day, "due": f"2027-01-0{day}"} for day in (4, 5, 6)]
EXPECTED = "3 3 3 3 3 3 3"
CLIENT = """import java.sql.*;

public class Client {
    public static void main(String[] arguments) throws Exception {
        Connection connection = DriverManager.getConnection(arguments[0], "any", arguments[1]);
        boolean isControl = Boolean.parseBoolean(arguments[2]);
        Timestamp start = Timestamp.valueOf("2020-01-01 00:00:00");
        for (int index = 0; index < 7; index++) {
            try (PreparedStatement statement = connection.prepareStatement("SELECT count(*) FROM logs WHERE _time > ?")) {
                statement.setObject(1, isControl ? start.toInstant().atOffset(java.time.ZoneOffset.UTC) : start);
                ResultSet rows = statement.executeQuery();
                rows.next();
                System.out.println(rows.getObject(1));
            } catch (SQLException error) {
                System.out.println("error-" + error.getSQLState());
            }
        }
    }
}
"""


def check_result() -> tuple[bool, str]:
    with Cluster(postgres_listen="0.0.0.0:5432") as cluster:
        source_path = Path(cluster.directory, "Client.java")
        source_path.write_text(CLIENT)
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), "the events are not visible")
        command = ["java", "-Duser.timezone=UTC", "-cp", os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar"), str(source_path),
                   f"jdbc:postgresql://{cluster.gateway.address}/any", api_key, str(IS_CONTROL)]
        output = " ".join(subprocess.check_output(command, text=True, timeout=60).split())
        return output != EXPECTED, f"the results are {output[:200]!r}, expected {EXPECTED!r}"


run_case(check_result)
