//! Where the causes of the current directory's text are found.

use anyhow::Result;
use cdg_api::blame::{
    Blame, BlameOptions, GitCheckout, PromptView, blame_in_clone, blame_in_thread,
    list_prompts_in_clone, list_prompts_in_thread,
};
use cdg_api::locations::{LineRange, Location};
use cdg_client::sync::ServerConfig;
use cdg_worktree::Worktree;

use super::command_worktree::CommandWorktree;

pub enum Source {
    Thread(Box<CommandWorktree>),
    /// A git checkout without a thread, whose text is looked up in the project index.
    Clone(GitCheckout, ServerConfig),
}

impl Source {
    pub fn open_current() -> Result<Self> {
        let worktree = super::open_worktree_for_reading(Worktree::record_changes);
        if let Err(cdg_worktree::Error::NotInitialized(_)) = worktree
            && let Ok(checkout) = GitCheckout::find(".".as_ref())
            && let Some(config) = ServerConfig::find(None)?
        {
            return Ok(Self::Clone(checkout, config));
        }
        Ok(Self::Thread(Box::new(worktree?)))
    }

    pub fn get_config(&self) -> Option<&ServerConfig> {
        match self {
            Self::Thread(_) => None,
            Self::Clone(_, config) => Some(config),
        }
    }

    fn parse_location(&self, location: &str) -> Result<Location> {
        match self {
            Self::Thread(worktree) => Location::parse(worktree, location),
            Self::Clone(checkout, _) => Location::parse_in_checkout(&checkout.root, location),
        }
    }

    pub fn blame_location(&mut self, location: &str, options: &BlameOptions<'_>) -> Result<Blame> {
        let location = self.parse_location(location)?;
        match self {
            Self::Thread(worktree) => blame_in_thread(worktree, location, options),
            Self::Clone(checkout, config) => {
                blame_in_clone(checkout.clone(), config.clone(), &location, options)
            }
        }
    }

    pub fn list_prompts(
        &mut self,
        range: &str,
        options: &BlameOptions<'_>,
    ) -> Result<Vec<PromptView>> {
        let range = LineRange::parse(range, |location| self.parse_location(location))?;
        match self {
            Self::Thread(worktree) => list_prompts_in_thread(worktree, range, options),
            Self::Clone(checkout, config) => {
                list_prompts_in_clone(checkout.clone(), config.clone(), &range, options)
            }
        }
    }
}
