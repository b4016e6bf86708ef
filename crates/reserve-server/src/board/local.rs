//! The board, in the caller's process.

use harbormint_protocol::{Approval, Eras, Link};
use harbormint_reserve::{Board, Error, LinkReport, Minutes};

use crate::LocalReserve;

impl Board for LocalReserve {
    async fn approve(&self, approval: Approval) -> Result<(), Error> {
        Ok(self.call(|book| book.approve(self.mint.id(), approval))?)
    }

    async fn remind(&self, eras: Eras) -> Result<(), Error> {
        self.call(|book| book.remind(self.mint.id(), &eras));
        Ok(())
    }

    async fn amend(&self, link: Link, report: Option<LinkReport>) -> Result<u64, Error> {
        Ok(self.call(|book| book.amend(self.mint.id(), link, report))?)
    }

    async fn link(&self, number: u64) -> Result<Option<Link>, Error> {
        Ok(self.call(|book| Ok(book.link(self.mint.id(), number))))
    }

    async fn minutes(&self) -> Result<Minutes, Error> {
        Ok(self.call(|book| book.minutes(self.mint.id())))
    }
}
