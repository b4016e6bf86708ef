"""Open bugs that operators meet. Each test says what should hold, and is expected to fail."""

import json
from contextlib import suppress
from unittest.mock import patch

from known_bug import fails
from test_town import InTown


class OpenBugs(InTown):
    def test_the_shop_keeps_out_of_the_reserves_folder(self) -> None:
        variable = {"HARBORMINT_DATA": "data/reserve", "HOME": str(self.folder)}
        with patch.dict(self.mint.environment, variable), suppress(AssertionError):
            self.mint.run("shop", "key", "add", "my-program")
        with fails(1324, "it has written there", self.id()):
            has_written = (self.folder / "data/reserve/shop.sqlite").exists()
            self.assertFalse(has_written, "it has written there")

    def test_a_guardian_is_not_moved_to_a_port_that_another_has_under_a_second_name(self) -> None:
        name = json.loads(self.mint.federation.read_text())["charter"]["guardians"][0]["name"]
        taken = self.mint.addresses(1)["peer_address"].replace("127.0.0.1", "localhost")
        files = [f"--federation={self.mint.federation}", "--keys=keys/guardian-0"]
        with fails(1009, "not raised", self.id()), self.assertRaises(AssertionError):
            self.mint.run("amend", *files, "propose", "--move-guardian", name, "--address", taken)
