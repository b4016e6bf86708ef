"""A mint that an earlier release has founded and filled is upgraded while `members` load it."""

from asyncio import sleep

from faults import Faults
from rig import GATEWAYS
from wire import F, N

ALL_GATEWAYS = [f"gateway{i}" for i in range(len(GATEWAYS))]
SERVERS: list[int | str] = ["reserve", *range(N), *ALL_GATEWAYS]

# Each has a federation of its own, and takes its steps in this order.
UPGRADES = {
    "rolling_upgrade": [
        "none",
        "upgrade_reserve",
        "upgrade_guardians",
        "downgrade_guardians",
        "upgrade_guardians",
        "upgrade_gateways",
        "reboot_all",
    ],
    "upgrade_in_reverse": [
        "none",
        "upgrade_gateways",
        "upgrade_guardians",
        "reboot_all",
        "upgrade_reserve",
    ],
    "joint_upgrade": ["none", "upgrade_all_at_once", "reboot_all"],
    "upgrade_amid_faults": [
        "none",
        "upgrade_reserve",
        "upgrade_three",
        "kill_all",
        "reboot_all",
        "wipe_each",
        "old_folders",
        "kills_across_cuts",
        "kill_reserve_mid_payout",
        "upgrade_guardians",
        "upgrade_gateways",
    ],
}


class Upgrades(Faults):  # type: ignore[misc]
    def replace(self, program: str, *names: int | str) -> None:
        self.rig.kill(*names)
        self.rig.programs.update(dict.fromkeys(names, program))
        self.rig.start(*names)

    async def replace_in_turn(self, program: str, guardians: list[int]) -> None:
        for guardian in guardians:
            self.replace(program, guardian)
            await self.serving(43, f"{guardian} runs {program}")
            await self.healed([guardian])

    async def upgrade_reserve(self) -> None:
        self.replace(self.rig.binary, "reserve")
        await self.serving(43, "the reserve is upgraded", 4)

    async def upgrade_guardians(self) -> None:
        await self.replace_in_turn(self.rig.binary, self.some(N))

    async def upgrade_three(self) -> None:
        """Then every quorum has guardians of both releases."""
        await self.replace_in_turn(self.rig.binary, self.some(F + 1))

    async def downgrade_guardians(self) -> None:
        await self.replace_in_turn(self.rig.founder, self.some(N))

    async def upgrade_gateways(self) -> None:
        for name in ALL_GATEWAYS:
            self.replace(self.rig.binary, name)
            await self.serving(43, f"{name} is upgraded", 2)

    async def upgrade_all_at_once(self) -> None:
        self.replace(self.rig.binary, *SERVERS)
        await self.serving(43, "all are upgraded", 4)

    async def reboot_all(self) -> None:
        self.rig.reboot(*SERVERS)
        await sleep(self.random.random())
        self.rig.start(*SERVERS)
