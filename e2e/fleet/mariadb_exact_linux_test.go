package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
)

const (
	awkwardTables = `CREATE DATABASE records CHARACTER SET utf8mb4; USE records; SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
		CREATE TABLE doses (id INT PRIMARY KEY, mg INT) WITH SYSTEM VERSIONING;
		INSERT doses VALUES (1, 10), (2, 5); UPDATE doses SET mg = 20; DELETE FROM doses WHERE id = 2;
		CREATE TABLE hours (mg INT) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME INTERVAL 1 HOUR AUTO;
		INSERT hours VALUES (1); UPDATE hours SET mg = 2;
		CREATE TABLE odd (id INT AUTO_INCREMENT PRIMARY KEY, d DOUBLE, f FLOAT(12, 4), b BIT(9), z DATE, e ENUM('a'),
			g POINT, u UUID, hidden INT INVISIBLE, l TEXT CHARSET latin1, t TIMESTAMP(6) NULL, v TEXT);
		INSERT odd (id, d, f, b, z, e, g, u, hidden, l, t, v) VALUES
			(0, 0.1e0 + 0.2e0, 1234567.1, 257, '0000-00-00', 'none', POINT(1.1, 2.2), UUID(), 7, x'81ff0d0a', NOW(6), '😀');
		CREATE SEQUENCE ids; CREATE TABLE numbered (id INT DEFAULT NEXTVAL(ids), mg INT CHECK (mg > 0), day DATE);
		SET check_constraint_checks = 0, sql_mode = 'ALLOW_INVALID_DATES';
		INSERT numbered (mg, day) VALUES (-1, '2020-02-30');
		CREATE TABLE größe (é VARCHAR(9) CHARSET latin1 DEFAULT 'ß' COMMENT 'ü', e ENUM('é', 'ö') CHARSET latin1, s SET('é', 'ж'),
			w TEXT CHARSET utf16, j JSON, c VARCHAR(20) AS (CONCAT(é, 'ä')));
		CREATE TRIGGER füllt BEFORE INSERT ON größe FOR EACH ROW SET NEW.w = 'ж😀';
		INSERT größe (e, s, j) VALUES ('ö', 'é,ж', '{"é": "😀"}'); CREATE VIEW sicht AS SELECT é, 'ж' AS ü FROM größe;
		CREATE FUNCTION noted() RETURNS TEXT RETURN /* a comment */ ` + "'two\r\nlines'"
	awkwardRows = `USE records; CHECKSUM TABLE odd;
		SELECT *, row_start, row_end FROM doses FOR SYSTEM_TIME ALL ORDER BY id, mg;
		SELECT *, row_start, row_end FROM hours FOR SYSTEM_TIME ALL ORDER BY mg;
		SELECT * FROM numbered; SHOW CREATE TABLE größe; SELECT * FROM größe; SELECT * FROM sicht;
		SELECT trigger_name, action_statement FROM information_schema.triggers WHERE trigger_schema = 'records';
		SELECT HEX(body) FROM mysql.proc WHERE db = 'records';`
)

// undumpable are tables that mariadb-dump cannot save as they are.
var undumpable = []struct{ name, create, rows string }{
	{"floats", "(v FLOAT); INSERT floats VALUES (1234567), (51.50735)", "SELECT CAST(v AS DOUBLE) FROM floats;"},
	{"moods", "(v ENUM('😀', 'none')); INSERT moods VALUES ('😀')", "SELECT HEX(v) FROM moods;"},
	{"kanji", "(v TEXT CHARSET cp932); INSERT kanji VALUES (_cp932 x'8790ed40')", "SELECT HEX(v) FROM kanji;"},
	{"raws", "(v ENUM('a') CHARSET binary); INSERT raws VALUES ('a')", "SELECT HEX(v) FROM raws;"},
	{"changes", `(v INT, s BIGINT UNSIGNED AS ROW START, e BIGINT UNSIGNED AS ROW END, PERIOD FOR SYSTEM_TIME(s, e))
		WITH SYSTEM VERSIONING; INSERT changes (v) VALUES (1); UPDATE changes SET v = 2`,
		"SELECT * FROM changes FOR SYSTEM_TIME ALL ORDER BY v;"},
}

func TestMA2_TheMariaDBRecipesRestoreWhatTheySaved(t *testing.T) {
	t.Parallel()
	db, fresh, c, dir := startMariaDB(t), startMariaDB(t), e2e.StartCluster(t), t.TempDir()
	c.Shell(`cp "$LOCKVAULT_CONFIG" ` + dir + "/client.json")
	follow := func(on *mariaDB, having string, oldNew ...string) {
		oldNew = append(oldNew, "/etc/lockvault", dir, "/var/tmp", dir, "01:00-04:00", window(6*time.Hour, 7*time.Hour))
		c.Shell(on.inPath() + "unset LOCKVAULT_CONFIG; cd " + dir + "\n" + e2e.Recipe(t, "mariadb.md", having, oldNew...))
	}
	follow(db, "mariadb-dump")
	setJob(c, "records", "sources: db-records\ncommand: records\nfile: records.sql\n")
	c.Shell(db.inPath() + "cd " + dir + "; lockvault agent --source db-records --state . --commands commands &")
	var last client.JobState
	run := func() (cause string) {
		c.OK("job", "run", "db-records")
		last = awaitRun(c.User, "db-records", last)
		return last.Cause
	}

	db.sql(awkwardTables)
	require.Empty(t, run(), last.Error)
	follow(fresh, "lockvault restore")
	require.Equal(t, db.sql(awkwardRows), fresh.sql(awkwardRows))

	for _, table := range undumpable {
		db.sql("USE records; CREATE TABLE " + table.name + table.create)
		require.Equal(t, "command-failed", run(), table.name)
		db.sql("DROP TABLE records." + table.name)
	}
	require.Len(t, c.List(), 1)

	allRows := awkwardRows
	for _, table := range undumpable {
		db.sql("USE records; CREATE TABLE " + table.name + table.create)
		allRows += table.rows
	}
	follow(db, "commands/server")
	c.OK("job", "remove", "records")
	setJob(c, "server", "sources: db-records\ncommand: server\nfile: server.xb\n")
	e2e.Eventually(t, "the agent to take the other job", func() bool {
		var machines []client.Machine
		c.JSON(&machines, "job", "status")
		return len(machines[0].Jobs) == 1 && machines[0].Jobs[0].Job == "server"
	})
	last = client.JobState{}
	require.Empty(t, run(), last.Error)
	fresh.stop()
	follow(fresh, "mbstream", "/var/lib/mysql", fresh.dir+"/data", "systemctl", "true", "mysql:", "$(id -u)")
	fresh.start()
	require.Equal(t, db.sql(allRows), fresh.sql(allRows))
}
