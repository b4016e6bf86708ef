// Its releases that have types end Node 20 with SIGSEGV as they load.

declare module "fs-native-extensions" {
  /** Takes the system's exclusive lock on the file, which lasts until the descriptor is closed. */
  export function waitForLockSync(descriptor: number): void;
}
