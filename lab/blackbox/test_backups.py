"""A backup destroys nothing, arrives where it is sent, and is not restored if it is damaged."""

import re
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from test_town import InTown

# The guardians' rows are signed, and are stored again at each start.
UNCHECKED = {"guardian_rows"}


class Backups(InTown):
    def back_up(self, server: str, file: str, data: str = "") -> None:
        data = data or {"reserve": "data/reserve", "shop": "shop"}[server]
        self.mint.run(server, "backup", file, f"--data={data}")

    def assert_refused(self, why: str, server: str, file: str, data: str = "") -> None:
        before = (self.folder / file).read_bytes()
        with self.assertRaisesRegex(AssertionError, why):
            self.back_up(server, file, data)
        self.assertTrue((self.folder / file).read_bytes() == before, f"{file} has changed")

    def test_the_reserve_does_not_replace_a_later_backup_or_one_of_another_branch(self) -> None:
        address = self.town.ada("account")["address"]
        self.town.keeper("credit", address, "1.00", "--reference=first")
        self.back_up("reserve", "daily")
        self.mint.kill("reserve")
        shutil.copytree(self.folder / "data/reserve", self.folder / "image")
        self.mint.start_reserve()
        self.town.keeper("credit", address, "50.00", "--reference=second")
        self.back_up("reserve", "daily")
        self.assert_refused("has entries that this folder lacks", "reserve", "daily", "image")

        self.mint.kill("reserve")
        shutil.rmtree(self.folder / "data/reserve")
        (self.folder / "image").rename(self.folder / "data/reserve")
        self.mint.start_reserve()
        for reference in "abcd":
            self.town.keeper(
                "credit", address, "1.00", "--from-records", f"--reference={reference}"
            )
        self.assert_refused("has entries that this folder lacks", "reserve", "daily")

    def test_the_reserve_writes_no_backup_with_a_damaged_key(self) -> None:
        key = self.folder / "data/reserve/identity.key"
        sound = key.read_bytes()
        key.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
        with self.assertRaisesRegex(AssertionError, "key is damaged"):
            self.back_up("reserve", "new")
        self.assertFalse((self.folder / "new").exists())

    def test_the_reserve_can_read_the_stamp_of_another_users_backup(self) -> None:
        self.back_up("reserve", "new")
        files = [self.folder / "new", self.folder / "data/reserve/last-backup"]
        self.assertEqual([it.stat().st_mode & 0o777 for it in files], [0o600, 0o644])

    def test_the_shop_replaces_only_an_earlier_backup_of_its_own(self) -> None:
        (self.folder / "words").write_text("abandon " * 11 + "about")
        self.mint.run("shop", "--data=other", "key", "add", "by-mistake")
        for file in "words", "papers/late.backup", "wallets/ada/wallet.sqlite", "other/shop.sqlite":
            self.assert_refused("no backup of this shop", "shop", file)
        self.assert_refused("outside the shop's folder", "shop", "shop/wallet/wallet.sqlite")
        self.assert_refused("no backup of this shop", "shop", "papers/shop.backup", "other")

        (self.folder / "earlier").mkdir()
        shutil.copy(self.folder / "papers/shop.backup", self.folder / "earlier/shop.sqlite")
        self.back_up("shop", "papers/shop.backup")
        self.assert_refused("that these books lack", "shop", "papers/shop.backup", "earlier")

    def test_a_backup_reaches_the_target_of_a_link(self) -> None:
        for server, earlier in ("reserve", "early.backup"), ("shop", "shop.backup"):
            for name in earlier, f"missing-{server}":
                link, target = self.folder / name, self.folder / "papers" / name
                before = target.exists() and target.read_bytes()
                link.symlink_to(f"papers/{name}")
                self.back_up(server, name)
                self.assertTrue(link.is_symlink() and target.read_bytes() != before, name)

    def test_damage_in_any_table_stops_a_restore_and_a_start(self) -> None:
        self.town.keeper("unmatched")
        self.back_up("reserve", "sound")
        self.mint.kill("reserve")
        sound, damaged = self.folder / "sound", self.folder / "damaged"
        tables = []
        for table in damage_each_table(sound, damaged):
            tables.append(table)
            with self.subTest(table), self.assertRaisesRegex(AssertionError, "damaged|cannot read"):
                self.mint.run("reserve", "restore", "damaged", f"--data=restored-{table}")
        self.assertLessEqual({"bank_payouts", "tellers", "journal"}, set(tables))

        with closing(sqlite3.connect(self.folder / "data/reserve/reserve.sqlite")) as own, own:
            own.execute("UPDATE bank_payouts SET amount = amount + 4096")
        with self.assertRaisesRegex(AssertionError, "is damaged"):
            self.mint.run("reserve", "confirm", "--data=data/reserve")

    def test_a_restore_into_the_folder_that_has_lost_its_database_starts(self) -> None:
        self.mint.kill("reserve")
        for file in (self.folder / "data/reserve").glob("reserve.sqlite*"):
            file.unlink()
        options = ["--data=data/reserve", f"--witness={self.mint.federation}"]
        self.mint.run("reserve", "restore", "papers/early.backup", *options)
        self.mint.run("reserve", "confirm", "--data=data/reserve")
        self.mint.start_reserve()
        self.assertEqual(self.town.bo("account")["amount"], 1700)


def damage_each_table(sound: Path, damaged: Path) -> Iterator[str]:
    """Names each table that has rows, once the copy has a bit of its last column flipped."""
    with closing(sqlite3.connect(sound)) as database:
        names = database.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").fetchall()
    for table in {name for (name,) in names if not name.startswith("sqlite")} - UNCHECKED:
        shutil.copy(sound, damaged)
        with closing(sqlite3.connect(damaged)) as database, database:
            database.execute("PRAGMA ignore_check_constraints = ON")
            rows = database.execute(f"SELECT * FROM {table} LIMIT 1")
            column, row = rows.description[-1][0], rows.fetchone()
            if row is None or row[-1] is None or (table, column) == ("reserve", "commits"):
                continue
            update = f"UPDATE {table} SET {column} = ? WHERE {column} = ?"
            database.execute(update, [flipped(row[-1]), row[-1]])
        yield table


def flipped(value: int | str | bytes) -> int | str | bytes:
    if isinstance(value, int):
        return value ^ 4096
    if isinstance(value, str):
        # Some columns are indexed by their JSON, which must stay well formed.
        return re.sub(r"\w", lambda letter: chr(ord(letter[0]) ^ 1), value, count=1) or "1"
    return value[:-1] + bytes([(value or b"0")[-1] ^ 1])
