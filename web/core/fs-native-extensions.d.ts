// Its releases that have types end Node 20 with SIGSEGV as they load.

declare module "fs-native-extensions" {
  /** Takes the system's exclusive lock on the file if it is free. It lasts until the descriptor is closed. */
  export function tryLock(descriptor: number): boolean;
}
