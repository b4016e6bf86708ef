// A browser whose storage cannot be opened.

/** Runs in the page. No database can be opened while `window.isFull`. */
export function refuseToOpen(isFull: boolean | void = true): void {
  const { open } = IDBFactory.prototype;
  Object.assign(window, { isFull });
  IDBFactory.prototype.open = function (...values) {
    if (Reflect.get(window, "isFull")) throw new DOMException("It is full.", "QuotaExceededError");
    return open.apply(this, values);
  };
}
